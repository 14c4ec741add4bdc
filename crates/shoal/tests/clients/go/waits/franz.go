package main

import (
	"context"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

type franz struct{}

func (franz) connect(c client, options ...kgo.Opt) *kgo.Client {
	logger := kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, func() string {
		return time.Now().Format("15:04:05.000 ") + c.name + " "
	})
	options = append(options, kgo.SeedBrokers(c.bootstrap...), kgo.ClientID(c.name), kgo.WithLogger(logger))
	if c.tls != nil {
		options = append(options, kgo.DialTLSConfig(c.tls))
	}
	if c.quick {
		options = append(options,
			kgo.ProduceRequestTimeout(500*time.Millisecond),
			kgo.RequestTimeoutOverhead(500*time.Millisecond),
			kgo.DialTimeout(300*time.Millisecond),
			kgo.MetadataMinAge(100*time.Millisecond),
			kgo.RetryBackoffFn(func(int) time.Duration { return 50 * time.Millisecond }),
		)
	}
	return must(kgo.NewClient(options...))
}

func (f franz) producer(c client) func(string) {
	producer := f.connect(c)
	return func(key string) {
		record := &kgo.Record{Topic: c.topic, Key: []byte(key), Value: []byte("freight")}
		if c.synchronous {
			c.answered(key, producer.ProduceSync(context.Background(), record).FirstErr())
		} else {
			producer.Produce(context.Background(), record, func(_ *kgo.Record, err error) { c.answered(key, err) })
		}
	}
}

func (f franz) consume(c client) {
	options := []kgo.Opt{kgo.ConsumerGroup(c.name), kgo.ConsumeTopics(c.topic)}
	if c.synchronous {
		options = append(options, kgo.DisableAutoCommit())
	}
	consumer := f.connect(c, options...)
	for {
		fetches := consumer.PollFetches(context.Background())
		fetches.EachError(func(_ string, _ int32, err error) { c.report(err) })
		fetches.EachRecord(func(record *kgo.Record) { c.say("read", string(record.Key)) })
		if c.synchronous {
			c.report(consumer.CommitUncommittedOffsets(context.Background()))
		}
	}
}
