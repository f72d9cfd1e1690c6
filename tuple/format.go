package tuple

import (
	"fmt"
	"strings"
)

// String lists the elements, separated by commas, with strings in double quotes.
func (elements Tuple) String() string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		switch element := element.(type) {
		case string:
			texts[index] = fmt.Sprintf("%q", element)
		case []byte:
			texts[index] = fmt.Sprintf("b%q", element)
		case Tuple:
			texts[index] = "(" + element.String() + ")"
		case UUID:
			texts[index] = fmt.Sprintf("uuid(%x)", element[:])
		case float32, float64:
			texts[index] = fmt.Sprintf("%T(%[1]v)", element)
		default:
			texts[index] = fmt.Sprint(element)
		}
	}
	return strings.Join(texts, ",")
}
