package membership

import "github.com/wayfern/wayfern/internal/keyspace"

// GetRetainedKeys returns the keys whose records the server has handed off but not
// deleted. It has acknowledged no write to them since, also across a crash.
func (m *Member) GetRetainedKeys() keyspace.Set { return m.state.retained }

// SetRetainedKeys takes keys of which the server is not a replica. The next save makes them durable.
func (m *Member) SetRetainedKeys(keys keyspace.Set) { m.state.retained = keys }

// regainKeys refuses writes to retained keys of which the server is a replica again,
// until they are durably no longer retained.
func (m *Member) regainKeys(keys keyspace.Set) {
	if keys.IsEmpty() {
		return
	}
	m.state.retained, m.regainedKeys = m.state.retained.Subtract(keys), m.regainedKeys.Union(keys)
	var save func()
	save = func() {
		m.saver.Save(func(err error) {
			if err != nil { // the renewal reports it
				m.config.Host.AfterFunc(m.config.Network.RenewInterval, save)
				return
			}
			m.regainedKeys = m.regainedKeys.Subtract(keys)
		})
	}
	save()
}
