package cli

import (
	"context"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type textCommand struct {
	clientFlags
	Set textSetCommand `cmd:"" help:"Replace the language and the synonyms. What the command omits is removed."`
}

type textSetCommand struct {
	Body     string   `arg:"" optional:"" help:"The schema's text object, or @FILE, or - for standard input. {} removes all settings. Flags take precedence."`
	Language string   `placeholder:"CODE" help:"Stem words in this language, such as en. The index is rebuilt online."`
	Synonyms []string `sep:"none" placeholder:"PHRASE,PHRASE,..." help:"Phrases that stand for each other in queries. Repeatable."`
}

func (c *textSetCommand) Run(ctx context.Context, streams *streams, parent *textCommand) (err error) {
	request := &lagboundv1.SetTextRequest{Text: &lagboundv1.TextSettings{}}
	if c.Body != "" {
		if request, err = decodeBody(streams, c.Body, jsonapi.DecodeSetTextRequest); err != nil {
			return err
		}
	} else if c.Language == "" && len(c.Synonyms) == 0 {
		return newInvalidArgument("the command has no settings, expected --language, --synonyms, or {} to remove both")
	}
	overrideWith(&request.Text.Language, c.Language)
	if len(c.Synonyms) > 0 {
		request.Text.Synonyms = nil
	}
	for _, group := range c.Synonyms {
		phrases := strings.Split(group, ",")
		for i := range phrases {
			phrases[i] = strings.TrimSpace(phrases[i])
		}
		request.Text.Synonyms = append(request.Text.Synonyms, &lagboundv1.SynonymGroup{Phrases: phrases})
	}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).SetText, request)
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response,
		"Replaced the text settings. A new language applies once `lagbound status` shows the indexes as ready.\n")
}
