package jsonapi

import (
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/boost"
)

var (
	boostKeys    = []string{"filter", "decay", "saturate", "weight"}
	decayKeys    = []string{"field", "origin", "half_life"}
	saturateKeys = []string{"field", "midpoint"}
)

// DecodeBoosts decodes the array of a search's boosts.
func DecodeBoosts(data []byte) ([]*lagboundv1.Boost, error) {
	boosts, err := decode(NewInput(data), func(d *decoder, boosts *[]*lagboundv1.Boost) (err error) {
		*boosts, err = d.readBoosts()
		return err
	})
	if err != nil {
		return nil, err
	}
	return *boosts, nil
}

func (d *decoder) readBoosts() (boosts []*lagboundv1.Boost, _ error) {
	err := d.readArray(boost.MaxCount, func() error {
		message := &lagboundv1.Boost{}
		boosts = append(boosts, message)
		return d.readOptions(boostKeys, func(key string) (err error) {
			switch key {
			case "filter":
				message.Filter = &lagboundv1.Filter{}
				message.Filter.Conditions, err = d.readFilter()
			case "decay":
				message.Decay, err = d.readDecay()
			case "saturate":
				message.Saturate, err = d.readSaturate()
			case "weight":
				message.Weight = new(0.0)
				*message.Weight, err = d.readFloat64()
			}
			return err
		})
	})
	return boosts, err
}

func (d *decoder) readDecay() (*lagboundv1.Decay, error) {
	decay := &lagboundv1.Decay{}
	return decay, d.readOptions(decayKeys, func(key string) (err error) {
		switch key {
		case "field":
			decay.Field, err = d.readString()
		case "origin":
			decay.Origin, err = d.readValueOrPoint()
		case "half_life":
			decay.HalfLife, err = d.readFloat64()
		}
		return err
	})
}

func (d *decoder) readSaturate() (*lagboundv1.Saturate, error) {
	saturate := &lagboundv1.Saturate{}
	return saturate, d.readOptions(saturateKeys, func(key string) (err error) {
		if key == "field" {
			saturate.Field, err = d.readString()
		} else {
			saturate.Midpoint, err = d.readFloat64()
		}
		return err
	})
}

func (d *decoder) readFloat64() (float64, error) {
	text, err := d.readRaw('0', "a number")
	if err != nil {
		return 0, err
	}
	number, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return 0, d.newError(" is %s, outside the float64 range", truncateText(text))
	}
	return number, nil
}
