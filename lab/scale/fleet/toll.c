// A switch that charges for each packet, as a network of software does. Arguments: the delay of the wire in µs, and then
// for each host its TUN descriptor and its toll in µs. The address of the nth host ends in n, from 1.
// A packet waits in its sender's queue, crosses the wire, and waits in its receiver's. Each takes the toll, and a µs for
// every 500 bytes. Nothing is dropped, and the waiting costs no CPU.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MOST_HOSTS = 250, BYTES_A_US = 500, NAP_US = 300, THREADS = 4 };
struct packet { struct packet *next; long due; int size; unsigned char bytes[]; };
struct queue { struct packet *head, *tail; long free_at; pthread_mutex_t lock; };
static struct host { int device; long toll; struct queue out, in; } hosts[MOST_HOSTS];
static long wire, host_count;

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void join(struct queue *queue, struct packet *packet, long at, long toll, long then) {
    pthread_mutex_lock(&queue->lock);
    queue->free_at = (queue->free_at > at ? queue->free_at : at) + toll + packet->size / BYTES_A_US;
    packet->due = queue->free_at + then, packet->next = 0;
    *(queue->head ? &queue->tail->next : &queue->head) = packet, queue->tail = packet;
    pthread_mutex_unlock(&queue->lock);
}

static struct packet *leave(struct queue *queue, long at) {
    pthread_mutex_lock(&queue->lock);
    struct packet *packet = queue->head && queue->head->due <= at ? queue->head : 0;
    if (packet) queue->head = packet->next;
    pthread_mutex_unlock(&queue->lock);
    return packet;
}

// A write runs the receiver's TCP too, so one thread would be the limit before any toll is.
static void *serve(void *first) {
    unsigned char bytes[65536];
    int size;
    for (struct packet *packet;; usleep(NAP_US))
        for (struct host *host = first; host < hosts + host_count; host += THREADS) {
            long at = now();
            while ((size = read(host->device, bytes, sizeof bytes)) > 0) {
                if (bytes[0] >> 4 != 4 || bytes[19] < 1 || bytes[19] > host_count) continue;
                packet = malloc(sizeof *packet + size);
                packet->size = size, memcpy(packet->bytes, bytes, size);
                join(&host->out, packet, at, host->toll, wire);
            }
            while ((packet = leave(&host->out, at))) {
                struct host *to = &hosts[packet->bytes[19] - 1];
                join(&to->in, packet, packet->due, to->toll, 0);
            }
            for (; (packet = leave(&host->in, at)); free(packet)) write(host->device, packet->bytes, packet->size);
        }
}

int main(int count, char **words) {
    wire = atol(words[1]), host_count = count / 2 - 1;
    for (int i = 0; i < host_count; i++) {
        hosts[i] = (struct host){atoi(words[2 * i + 2]), atol(words[2 * i + 3])};
        fcntl(hosts[i].device, F_SETFL, O_NONBLOCK);
    }
    for (int i = 1; i < THREADS; i++) pthread_create(&(pthread_t){0}, 0, serve, &hosts[i]);
    serve(hosts);
}
