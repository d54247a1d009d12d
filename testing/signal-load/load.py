import os,sys,time,threading
sys.dont_write_bytecode=True
sys.path.insert(0,os.environ['TWINLANE_HOME']+'/release/publishers')
from publish import *
rate,size,secs=map(int,sys.argv[1:4]); took=[]; T=4
def run(k):
    p=Publisher(open('research').read().strip(),['http://127.0.0.1:27208','http://127.0.0.1:27209'])
    gap=size*T/rate; t0=start+k*gap/T
    for i in range(int(secs/gap)):
        due=t0+i*gap; time.sleep(max(0,due-time.time()))
        b=[{"S1":j,"w":0.25} for j in range(size)]
        if i%max(1,int(.04/gap))==0: b[-1]["t"]=int(due*1e6)
        p.publish('probe',b); took.append(time.time()-due)
start=time.time()+.1
ts=[threading.Thread(target=run,args=(k,)) for k in range(T)]
[t.start() for t in ts];[t.join() for t in ts]; el=time.time()-start
import subprocess,csv,datetime,io
rows=list(csv.DictReader(io.StringIO(subprocess.run('twinlane export orders --strategy probe --cluster prod',shell=True,capture_output=True,text=True).stdout)))
q=lambda a:'n=%d p50 %.1f p99 %.1f max %.1f'%(len(a),*[sorted(a)[min(len(a)-1,int(len(a)*f))]*1e3 for f in(.5,.99,1)])
print(rate,size,'sent',len(took)*size,'%.0f/s'%(len(took)*size/el),'confirm',q(took),end=' ')
try:
    seen={}
    for r in rows:
        if r['outcome']=='accepted' and int(r['tag'] or 0)/1e6>=start-.01: seen.setdefault(r['tag'],datetime.datetime.fromisoformat(r['outcome_time'][:26].rstrip('Z')+'+00:00').timestamp()-int(r['tag'])/1e6)
    print('| at exchange',q(list(seen.values())))
except Exception as e: print(repr(e))
