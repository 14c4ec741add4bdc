// How long franz-go keeps a write waiting. See ../../README.md.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

var quick = []kgo.Opt{
	kgo.ProduceRequestTimeout(500 * time.Millisecond),
	kgo.RequestTimeoutOverhead(500 * time.Millisecond),
	kgo.DialTimeout(300 * time.Millisecond),
	kgo.MetadataMinAge(100 * time.Millisecond),
	kgo.RetryBackoffFn(func(int) time.Duration { return 50 * time.Millisecond }),
}

func main() {
	options := []kgo.Opt{kgo.SeedBrokers(strings.Split(os.Args[1], ",")...)}
	if os.Args[2] == "quick" {
		options = append(options, quick...)
	}
	var producers [8]*kgo.Client
	for i := range producers {
		var err error
		if producers[i], err = kgo.NewClient(options...); err != nil {
			panic(err)
		}
	}
	fmt.Println("ready")
	fmt.Scanln()
	var unanswered sync.WaitGroup
	start := time.Now()
	for number := range 10_000 {
		due := start.Add(time.Duration(number) * 2500 * time.Microsecond)
		time.Sleep(time.Until(due))
		unanswered.Add(1)
		record := &kgo.Record{Topic: "waits", Key: []byte(strconv.Itoa(number))}
		producers[number%len(producers)].Produce(context.Background(), record, func(_ *kgo.Record, err error) {
			fmt.Println(number, time.Since(due).Seconds(), err == nil)
			unanswered.Done()
		})
	}
	unanswered.Wait()
}
