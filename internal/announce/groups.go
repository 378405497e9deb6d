package announce

import (
	"maps"
	"slices"
)

// addItemsToGroups is addItems that puts each of multihashes in the groups of its element of groupNames.
func (p *Provider) addItemsToGroups(e *edit, multihashes [][]byte, groupNames [][]string) (serials []uint64, err error) {
	members := map[string][][]byte{}
	for i, names := range groupNames {
		for _, name := range names {
			members[name] = append(members[name], multihashes[i])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if _, _, err := p.addItemsWith(p.Catalog.GetGroup(name), e, members[name]); err != nil {
			return nil, err
		}
	}
	return p.Catalog.Get(multihashes)
}
