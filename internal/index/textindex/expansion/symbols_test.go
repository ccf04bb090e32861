package expansion

import (
	"testing"
	"unicode"
)

func TestSpelledSymbolsAlsoMatchAsTermsOfTheirOwn(t *testing.T) {
	c := newCatalog(t, "none@2", "Chanel №5", "boots 25㎝", "shoes 25cm")
	c.options = Options{}
	c.assertMatches("a", "chanel 5", "no5", "no 5", "№ 5", "№5")
	c.assertMatches("b", "25", "25 cm")
	c.assertMatches("bc", "25cm", "25㎝")
}

func TestNoSymbolHidesAnAdjacentTerm(t *testing.T) {
	first, second := newCatalog(t, "none@1"), newCatalog(t, "none@2")
	first.options, second.options = Options{}, Options{}
	for symbol := range rune(0x20000) {
		if unicode.Is(unicode.So, symbol) {
			for _, c := range []*catalog{first, second} {
				c.titles = []string{"25" + string(symbol) + "boots"}
				c.assertMatches("a", "25 boots")
			}
		}
	}
}
