package ingress_test

import (
	"testing"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
)

func FuzzSubmit(f *testing.F) { codectest.Fuzz(f, querytest.RecordMessages[ingress.Submit](f)...) }

func FuzzForward(f *testing.F) { codectest.Fuzz(f, querytest.RecordMessages[ingress.Forward](f)...) }

func FuzzAcknowledgement(f *testing.F) {
	codectest.Fuzz(f, querytest.RecordMessages[ingress.Acknowledgement](f)...)
}

func FuzzNotification(f *testing.F) {
	codectest.Fuzz(f, querytest.RecordMessages[ingress.Notification](f)...)
}

func FuzzMemberSurvivesAnySubmit(f *testing.F) { querytest.FuzzHandler[ingress.Submit](f) }

func FuzzMemberSurvivesAnyAcknowledgement(f *testing.F) {
	querytest.FuzzHandler[ingress.Acknowledgement](f)
}
