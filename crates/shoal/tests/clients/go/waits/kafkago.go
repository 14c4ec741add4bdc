package main

import (
	"context"

	"github.com/segmentio/kafka-go"
)

type segment struct{}

func (segment) producer(c client) func(string) {
	// Left to itself it asks for no answer, and so could not say when a record is written.
	writer := &kafka.Writer{Addr: kafka.TCP(c.bootstrap...), Topic: c.topic, RequiredAcks: kafka.RequireAll, Async: !c.synchronous}
	writer.Transport = &kafka.Transport{ClientID: c.name, TLS: c.tls}
	writer.Completion = func(records []kafka.Message, err error) {
		for _, record := range records {
			c.answered(string(record.Key), err)
		}
	}
	return func(key string) {
		err := writer.WriteMessages(context.Background(), kafka.Message{Key: []byte(key), Value: []byte("freight")})
		// Those that were sent have been answered above.
		if _, wasSent := err.(kafka.WriteErrors); err != nil && !wasSent {
			c.answered(key, err)
		}
	}
}

func (segment) consume(c client) {
	dialer := *kafka.DefaultDialer
	dialer.ClientID, dialer.TLS = c.name, c.tls
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: c.bootstrap, GroupID: c.name, Topic: c.topic, Dialer: &dialer})
	for {
		// With stock settings a commit waits for its answer, in either role. ReadMessage would drop a record whose commit fails.
		record, err := reader.FetchMessage(context.Background())
		if err == nil {
			c.say("read", string(record.Key))
			err = reader.CommitMessages(context.Background(), record)
		}
		c.report(err)
	}
}
