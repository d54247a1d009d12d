// For one experiment: what a thread loses when others run. Prints the median thread's ns a step.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
typedef unsigned long u;
static pthread_barrier_t gate; static char job[33]; static double took[32]; static volatile u sink;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e9 + t.tv_nsec; }
static void *work(void *arg) {
  long id = (long)arg; char kind = job[id]; cpu_set_t set; CPU_ZERO(&set); CPU_SET(id, &set); sched_setaffinity(0, sizeof set, &set);
  u bytes = 512ul << 20, *m = 0, x = id + 1, n = 0, a = 1, b = 2, c = 3, d = 4, at[128];
  if (kind == 's' || kind == 'h') { m = mmap(0, bytes, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); madvise(m, bytes, kind == 'h' ? MADV_HUGEPAGE : MADV_NOHUGEPAGE); memset(m, 1, bytes); }
  pthread_barrier_wait(&gate);
  double start = now();
  while (now() - start < 3e8) {
    if (kind == 'p') for (int i = 0; i < 4096; i++) __builtin_ia32_pause();
    else if (kind == 'a') for (int i = 0; i < 4096; i++) { a += i; b ^= i; c -= i; d += 3; x ^= 5; asm volatile("" : "+r"(a), "+r"(b), "+r"(c), "+r"(d), "+r"(x)); }
    else for (int k = 0; k < 32; k++) {
      for (int i = 0; i < 128; i++) { x = x * 6364136223846793005ul + 1442695040888963407ul; at[i] = x >> 38; }
      for (int i = 0; i < 128; i++) a += m[at[i]];
    }
    n += 4096;
  }
  took[id] = (now() - start) / n; sink = a + b + c + d;
  pthread_barrier_wait(&gate);
  if (m) munmap(m, bytes);
  return 0;
}
static int order(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }
static void run(char *name, char *pattern, int cpus) {
  pthread_t t[32]; double r[32]; int n = 0, k = 0;
  for (int i = 0; i < 32; i++) n += (job[i] = i < cpus ? pattern[i % strlen(pattern)] : '.') != '.';
  pthread_barrier_init(&gate, 0, n);
  for (long i = 0; i < 32; i++) if (job[i] != '.') pthread_create(t + i, 0, work, (void *)i);
  for (int i = 0; i < 32; i++) if (job[i] != '.') { pthread_join(t[i], 0); if (job[i] != 'p') r[k++] = took[i]; }
  qsort(r, k, sizeof *r, order); printf("%s %.2f ", name, r[k / 2]);
}
int main(void) {
  run("alu1", "a", 1); run("2adjacent", "a", 2); run("16even", "a.", 32); run("16first", "a", 16); run("16+16pause", "ap", 32); run("24", "aaa.", 32); run("32", "a", 32);
  run("small1", "s", 1); run("small16", "s.", 32); run("huge1", "h", 1); run("huge16", "h.", 32); run("huge32", "h", 32); puts("");
}
