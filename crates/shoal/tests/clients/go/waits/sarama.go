package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/IBM/sarama"
)

type ibm struct{}

func init() {
	sarama.Logger = log.New(os.Stderr, "", log.Lmicroseconds)
}

func (ibm) config(c client) *sarama.Config {
	config := sarama.NewConfig()
	config.ClientID = c.name
	config.Net.TLS.Enable, config.Net.TLS.Config = c.tls != nil, c.tls
	// Without this it does not say when a record is written.
	config.Producer.Return.Successes = true
	config.Consumer.Offsets.AutoCommit.Enable = !c.synchronous
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	if c.quick {
		config.Net.DialTimeout = 300 * time.Millisecond
		config.Net.ReadTimeout = 1500 * time.Millisecond
		config.Consumer.Retry.Backoff = 100 * time.Millisecond
	}
	return config
}

func (i ibm) producer(c client) func(string) {
	record := func(key string) *sarama.ProducerMessage {
		return &sarama.ProducerMessage{Topic: c.topic, Key: sarama.StringEncoder(key), Value: sarama.StringEncoder("freight")}
	}
	if c.synchronous {
		producer := must(sarama.NewSyncProducer(c.bootstrap, i.config(c)))
		return func(key string) {
			_, _, err := producer.SendMessage(record(key))
			c.answered(key, err)
		}
	}
	producer := must(sarama.NewAsyncProducer(c.bootstrap, i.config(c)))
	go func() {
		for {
			select {
			case written := <-producer.Successes():
				c.answered(written.Key, nil)
			case failed := <-producer.Errors():
				c.answered(failed.Msg.Key, failed.Err)
			}
		}
	}()
	return func(key string) { producer.Input() <- record(key) }
}

func (i ibm) consume(c client) {
	group := must(sarama.NewConsumerGroup(c.bootstrap, c.name, i.config(c)))
	for {
		c.report(group.Consume(context.Background(), []string{c.topic}, c))
	}
}

func (client) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (client) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (c client) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		c.say("read", string(record.Key))
		session.MarkMessage(record, "")
		if c.synchronous && len(claim.Messages()) == 0 {
			session.Commit()
		}
	}
	return nil
}
