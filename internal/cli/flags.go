package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wilvane/tidemark/internal/hlc"
)

// parseData decodes a key or value from the command line; name identifies it in errors.
func (app *app) parseData(name, text string) ([]byte, error) {
	if !app.isHex {
		return []byte(text), nil
	}
	data, err := hex.DecodeString(text)
	if err != nil {
		return nil, newInputError("%s %.80q is not hexadecimal, as --hex requires: %w", name, text, err)
	}
	return data, nil
}

// normalizeAddresses trims the addresses in place and checks that each is host:port.
func normalizeAddresses(flagName string, addresses []string) error {
	for index, address := range addresses {
		addresses[index] = strings.TrimSpace(address)
		_, port, err := net.SplitHostPort(addresses[index])
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		if err != nil {
			return newInputError("%s has the address %q, expected host:port", flagName, address)
		}
	}
	return nil
}

// timestampFlag is a flag value in Unix nanoseconds or RFC 3339. Zero means not given.
type timestampFlag hlc.Timestamp

func (flag *timestampFlag) Set(text string) error {
	nanoseconds, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		parsed, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return errors.New("expected Unix nanoseconds or a time such as 2027-01-31T12:00:00Z")
		}
		if nanoseconds = uint64(hlc.FromTime(parsed)); !hlc.Timestamp(nanoseconds).ToTime().Equal(parsed) {
			return errors.New("expected a time between the years 1971 and 2261")
		}
	}
	if hlc.Timestamp(nanoseconds) < hlc.MinOrigin {
		return fmt.Errorf("timestamp %d is before 1971; the unit is Unix nanoseconds", nanoseconds)
	}
	*flag = timestampFlag(nanoseconds)
	return nil
}

func (flag *timestampFlag) String() string { return strconv.FormatUint(uint64(*flag), 10) }
func (*timestampFlag) Type() string        { return "timestamp" }

// sizeFlag is a flag value in bytes, such as 512MiB or 4GB.
type sizeFlag int64

func (flag *sizeFlag) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 512MiB or 1.5GiB")
	}
	*flag = sizeFlag(byteCount)
	return nil
}

func (flag *sizeFlag) String() string {
	if *flag == 0 {
		return "0"
	}
	return formatByteCount(uint64(*flag))
}

func (*sizeFlag) Type() string { return "size" }
