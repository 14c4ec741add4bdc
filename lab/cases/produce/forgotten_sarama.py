"""Idempotent producers of Sarama 1.45 that their partitions have forgotten. Nothing fails."""

import json
import subprocess
from collections import Counter

from support.hours import let_hours_pass, with_both_clocks
from support.paths import STOCK_PROGRAMS
from support.rig import FAULT, case, host

PROGRAM = """package main
import ("encoding/json"; "fmt"; "os"; "time"; "github.com/IBM/sarama")
func main() {
	config := sarama.NewConfig()
	config.Producer.Idempotent, config.Producer.RequiredAcks = true, sarama.WaitForAll
	config.Producer.Return.Successes, config.Net.MaxOpenRequests = true, 1
	producer, err := sarama.NewAsyncProducer(os.Args[1:], config)
	if err != nil { panic(err) }
	for count := 0; ; {
		if _, err := fmt.Scan(&count); err != nil { return }
		go func() {
			for n := 0; n < count; n++ {
				value := sarama.StringEncoder(fmt.Sprint(count, "-", n))
				producer.Input() <- &sarama.ProducerMessage{Topic: "t", Key: value, Value: value}
				time.Sleep(2 * time.Millisecond)
			}
		}()
		failed := []string{}
		for n := 0; n < count; n++ {
			select {
			case <-producer.Successes():
			case it := <-producer.Errors(): failed = append(failed, it.Err.Error())
			}
		}
		json.NewEncoder(os.Stdout).Encode(failed)
	}
}
"""


@case
def quiet_sarama_fails_its_sends(cluster):
    """P15, P59. Twelve producers are silent for 50 hours, and then send 1,000 records each. In the control it is 20 hours."""
    (source := cluster.folder / "main.go").write_text(PROGRAM)
    program = cluster.folder / "sarama"
    subprocess.run(["go", "build", "-o", program, source], cwd=STOCK_PROGRAMS / "traced", check=True)
    with_both_clocks(cluster), cluster.grow(3), cluster.create("t", "--partitions 6")
    producers = [subprocess.Popen([program, f"{host(1)}:9092"], stdin=-1, stdout=-1, text=True) for _ in range(12)]

    def send(count):
        for it in producers:
            print(count, file=it.stdin, flush=True)
        return Counter(error for it in producers for error in json.loads(it.stdout.readline()))

    assert not send(100), "a send failed before the silence"
    let_hours_pass(cluster, *((25, 50) if FAULT else (10, 20)))
    failed = send(1000)
    return bool(failed) and f"{failed.total()} of 12000 records failed, most with {failed.most_common(1)[0][0]!r}"
