// How long KafkaJS keeps records waiting. See ../README.md.

const fs = require('fs')
const { setTimeout: sleep } = require('timers/promises')
const { Kafka } = require('kafkajs')

const [bootstrap, , authority, ...clients] = process.argv.slice(2)
const ssl = authority !== 'plaintext' && { ca: fs.readFileSync(authority) }
const logCreator = () => entry => console.error(JSON.stringify(entry.log))
let writing = true

const nowMs = () => Math.floor(performance.timeOrigin + performance.now())
const say = (name, event, what) => console.log(`${name} ${event} ${nowMs()} ${what}`)

async function write(kafka, name, synchronous, topic, pauseMs) {
  const producer = kafka.producer()
  await producer.connect()
  for (let due = nowMs() + Math.floor(Math.random() * pauseMs); writing; due = pauseMs + (synchronous ? nowMs() : due)) {
    await sleep(Math.max(due - nowMs(), 0))
    const key = `${name}@${due}`
    say(name, 'sent', key)
    const answered = producer.send({ topic, messages: [{ key, value: 'freight' }] }).then(
      () => say(name, 'written', key),
      error => say(name, 'threw', `${key} ${error}`),
    )
    if (synchronous) await answered
  }
}

// With stock settings it commits after each batch and waits for the answer, in either role.
async function read(kafka, name, _synchronous, topic) {
  const consumer = kafka.consumer({ groupId: name })
  consumer.on(consumer.events.CRASH, ({ payload }) => say(name, 'threw', payload.error))
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => say(name, 'read', message.key) })
}

for (const [name, role, topic, pauseMs] of clients.map(client => client.split(':'))) {
  const kafka = new Kafka({ brokers: bootstrap.split(','), clientId: name, ssl, logCreator })
  const work = role.startsWith('write') ? write : read
  work(kafka, name, role.endsWith('-sync'), topic, Number(pauseMs))
}
process.stdin.on('end', () => (writing = false)).resume()
