// One producer. Each line of input is a list of sends that run together, and each line of output says how they ended.
const { seed, name, library, idempotent, transactional, client = {}, retry } = JSON.parse(process.argv[2])

function make() {
  const transactionalId = transactional ? name : undefined
  if (library == 'confluent') {
    const { Kafka } = require('@confluentinc/kafka-javascript').KafkaJS
    const kafkaJS = { idempotent: true, ...(transactional && { transactionalId }) }
    return new Kafka({ kafkaJS: { brokers: [seed], clientId: name, logLevel: 0 } }).producer({ kafkaJS, 'sticky.partitioning.linger.ms': 0 })
  }
  const kafka = new (require('kafkajs').Kafka)({ brokers: [seed], clientId: name, logLevel: 0, ...client })
  // "careful" is KafkaJS that never retries by itself. Its application repeats the call, and makes a transactional producer anew.
  return kafka.producer(library == 'careful' ? { transactionalId, retry: { retries: 0 } } : { transactionalId, idempotent, maxInFlightRequests: 1, retry })
}

let producer, connected
async function once(messages) {
  if (!producer) connected = (producer = make()).connect()
  await connected
  if (!transactional) return producer.send({ topic: name, messages })
  const transaction = await producer.transaction()
  await transaction.send({ topic: name, messages })
  await transaction.commit()
}

async function send(messages) {
  for (let tries = library == 'careful' ? 40 : 1; ; ) {
    try {
      return await once(messages), 'ok'
    } catch (error) {
      if (!--tries) return error.message.slice(0, 60)
      if (transactional) producer.disconnect(), (producer = null)
      await new Promise(done => setTimeout(done, 500))
    }
  }
}

;(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin }))
    console.log(JSON.stringify(await Promise.all(JSON.parse(line).map(send))))
  process.exit()
})()
