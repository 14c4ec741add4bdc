// A long-lived admin client of Sarama or franz-go, for lab/cases/admin/stock_admins.py.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

type deeds map[string]func(topic string, number int64) error

func main() {
	libraries := map[string]func([]string) deeds{"sarama": bySarama, "franz-go": byFranz}
	admin := libraries[os.Args[1]](strings.Split(os.Args[2], ","))
	var deed, topic string
	var number int64
	for {
		if _, err := fmt.Scan(&deed, &topic, &number); err != nil {
			return
		}
		if err := admin[deed](topic, number); err != nil {
			fmt.Print(err)
		}
		fmt.Println()
	}
}

func bySarama(brokers []string) deeds {
	admin, err := sarama.NewClusterAdmin(brokers, sarama.NewConfig())
	if err != nil {
		log.Fatal(err)
	}
	return deeds{
		"set": func(topic string, number int64) error {
			entry := sarama.IncrementalAlterConfigsEntry{Value: new(strconv.FormatInt(number, 10))}
			entries := map[string]sarama.IncrementalAlterConfigsEntry{"retention.ms": entry}
			return admin.IncrementalAlterConfig(sarama.TopicResource, topic, entries, false)
		},
		"delete": func(topic string, _ int64) error { return admin.DeleteTopic(topic) },
		"seek": func(topic string, number int64) error {
			offsets := map[string]map[int32]sarama.OffsetAndMetadata{topic: {0: {Offset: number}}}
			answer, err := admin.AlterConsumerGroupOffsets(topic, offsets, nil)
			if err == nil && answer.Errors[topic][0] != sarama.ErrNoError {
				return answer.Errors[topic][0]
			}
			return err
		},
	}
}

func byFranz(brokers []string) deeds {
	admin, err := kadm.NewOptClient(kgo.SeedBrokers(brokers...))
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	return deeds{
		"set": func(topic string, number int64) error {
			entry := kadm.AlterConfig{Name: "retention.ms", Value: new(strconv.FormatInt(number, 10))}
			answers, err := admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{entry}, topic)
			if err != nil {
				return err
			}
			return answers[0].Err
		},
		"delete": func(topic string, _ int64) error {
			_, err := admin.DeleteTopic(ctx, topic)
			return err
		},
		"seek": func(topic string, number int64) error {
			offsets := kadm.OffsetsList{{Topic: topic, At: number, LeaderEpoch: -1}}
			answers, err := admin.CommitOffsets(ctx, topic, offsets.Offsets())
			return errors.Join(err, answers.Error())
		},
	}
}
