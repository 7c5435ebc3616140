package query_test

import (
	"testing"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
)

func FuzzRequest(f *testing.F) { codectest.Fuzz(f, querytest.RecordMessages[query.Request](f)...) }

func FuzzResponse(f *testing.F) { codectest.Fuzz(f, querytest.RecordMessages[query.Response](f)...) }

func FuzzMemberSurvivesAnyRequest(f *testing.F) { querytest.FuzzHandler[query.Request](f) }
