package membership

// SwitchCoordinator makes the next call start at a coordinator other than the last
// that answered. Successive values of attempt select each of them in turn.
func (c *Client) SwitchCoordinator(attempt int) {
	if c.index = attempt % len(*c.committee); c.index == c.answeredIndex {
		c.index = (attempt + 1) % len(*c.committee)
	}
}
