package flow

import (
	"slices"
	"testing"
	"time"
)

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	for failureCount, expected := range map[int]time.Duration{-1: 3, 0: 3, 1: 6, 5: 96, 6: 100, 63: 100, 1000: 100} {
		if actual := GetBackoff(3, 100, failureCount); actual != expected {
			t.Errorf("backoff after %d failures is %d, expected %d", failureCount, actual, expected)
		}
	}
}

func TestBudgetBoundsRetriesByFirstAttemptsAndTime(t *testing.T) {
	budget := Budget{Share: 0.25, Rate: 2, Burst: 10}
	spendAll := func(now time.Duration) (count int) {
		for budget.TrySpend(1, now) {
			count++
		}
		return count
	}
	initialCount := spendAll(time.Hour)
	budget.Earn(20)
	counts := []int{initialCount, spendAll(time.Hour), spendAll(time.Hour + 2*time.Second), spendAll(2 * time.Hour)}
	if expected := []int{10, 5, 4, 10}; !slices.Equal(counts, expected) {
		t.Errorf("retries at the start, after 20 first attempts, after 2 s and after an hour are %v, expected %v", counts, expected)
	}
}

func TestWindowStartsTasksInOrderWithinItsLimit(t *testing.T) {
	var window Window
	var started []int
	var releases, cancels []func()
	for index := range 5 {
		cancels = append(cancels, window.Submit(1, func(release func()) {
			started, releases = append(started, index), append(releases, release)
		}))
	}
	expectStarted := func(expected ...int) {
		t.Helper()
		if !slices.Equal(started, expected) {
			t.Fatalf("started tasks are %v, expected %v", started, expected)
		}
	}
	expectStarted(0)
	cancels[0]()
	cancels[1]()
	releases[0]()
	releases[0]()
	expectStarted(0, 2)
	window.SetLimit(2)
	expectStarted(0, 2, 3)
}
