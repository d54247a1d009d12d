#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <stdatomic.h>
#include <sched.h>
// A throwaway model of the lab's log writers, for journal/sync-designs.md. Make f0 to f3 of 130 MB first.
// Arguments: logs, writes in flight for each, O_DSYNC (0 or 1), us between batches,
// side writes (KB a piece, plus 10000 for each MB between their syncs; 0 for none),
// layout (1 a file for each lane, 2 one writer for two files, 3 one file for two lanes), least us between writes, seconds.
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
int logs,depth,dsync,gap,fill,per,minGap; long t0,tend; double secs;
#define MAXB 200000
typedef struct{int fd[2];pthread_spinlock_t l;long taken,off,lastStart,ops;long done[MAXB];long ph;}Log; Log L[4];
int cpu=4; static void pin(){cpu_set_t s;CPU_ZERO(&s);CPU_SET(__sync_fetch_and_add(&cpu,1),&s);sched_setaffinity(0,sizeof s,&s);}
void*w(void*a){Log*g=a;pin();char*b=aligned_alloc(4096,8<<20);memset(b,7,8<<20);
 for(;;){long t=now();if(t>tend)return 0;long n=(t-t0-g->ph)/(gap*1000L);if(n<=g->taken||t-g->lastStart<minGap*1000L)continue;
  pthread_spin_lock(&g->l);long f=g->taken;if(n<=f){pthread_spin_unlock(&g->l);continue;}
  long bytes=(n-f)*gap*26*(per==3?2:1),o=g->off;g->taken=n;g->lastStart=t;g->ops++;long s=o&~4095L,e=(o+bytes+4095)&~4095L;g->off=depth>1?e:o+bytes;pthread_spin_unlock(&g->l);
  long len=e-s>8<<20?8<<20:e-s; s%=(per==3?32:120)<<20;e=s+len;
  int k=per==2?2:1;for(int i=0;i<k;i++)if(pwrite(g->fd[i],b,e-s,s)<0)perror("w");if(!dsync)for(int i=0;i<k;i++)fdatasync(g->fd[i]);
  t=now();for(long i=f;i<n;i++)g->done[i]=t;}}
void*z(void*a){pin();char n[20];sprintf(n,"z%ld-%d",(long)a,getpid());int mode=fill/10000,kb=fill%10000;int fd=open(n,O_CREAT|O_TRUNC|O_WRONLY|O_DIRECT,0644);char*b=aligned_alloc(4096,kb<<10);memset(b,0,kb<<10);long o=0;
 while(now()<tend){if(o>(now()-t0)*26/1000){usleep(200);continue;}pwrite(fd,b,kb<<10,o);o+=kb<<10;if(mode&&o%(mode<<20)==0)fdatasync(fd);}return 0;}
int cmp(const void*a,const void*b){long x=*(long*)a,y=*(long*)b;return x<y?-1:x>y;}
long lat[4*MAXB];
int main(int c,char**v){logs=atoi(v[1]);depth=atoi(v[2]);dsync=atoi(v[3]);gap=atoi(v[4]);fill=atoi(v[5]);per=atoi(v[6]);minGap=atoi(v[7]);secs=atof(v[8]);
 for(int i=0;i<logs;i++){for(int k=0;k<2;k++){char n[20];sprintf(n,"f%d",(i+2*k)%4);L[i].fd[k]=open(n,O_WRONLY|O_DIRECT|(dsync?O_DSYNC:0));}pthread_spin_init(&L[i].l,0);L[i].ph=i*23000;}
 t0=now()+20000000;tend=t0+secs*1e9;pthread_t p[64];int n=0;for(int i=0;i<logs;i++)for(int d=0;d<depth;d++)pthread_create(p+n++,0,w,L+i);
 if(fill)for(long i=0;i<4;i++)pthread_create(p+n++,0,z,(void*)i);
 while(n)pthread_join(p[--n],0);long m=0,ops=0;
 for(int i=0;i<logs;i++){long hi=0;ops+=L[i].ops;for(long j=0;j<L[i].taken;j++){if(L[i].done[j]>hi)hi=L[i].done[j];lat[m++]=(hi-t0-L[i].ph-(j+1)*gap*1000L)/1000;}}
 qsort(lat,m,8,cmp);printf("logs %d depth %d dsync %d gap %4d fill %5d per %d min %3d: p50 %4ld p90 %4ld p99 %5ld p99.9 %5ld  writes/s %ld\n",logs,depth,dsync,gap,fill,per,minGap,lat[m/2],lat[m*9/10],lat[m*99/100],lat[m*999/1000],(long)(ops/secs));}
