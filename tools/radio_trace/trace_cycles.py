import sys,collections as C,statistics as S
def load(p):
    cy=C.defaultdict(list)
    for l in open(p):
        f=l.split()
        try: cy[int(f[0])].append((int(f[1])/1000,int(f[2]),int(f[3])/1000,f[4],f[5:]))
        except Exception: pass
    cs=[c for c in cy if any(e[3]=='O' for e in cy[c])]
    base=min(cs)-2
    return {c-base:sorted(v,key=lambda e:e[0]) for c,v in cy.items()}
class Cyc:
    def __init__(s,ev):
        s.O={};s.R=C.defaultdict(list);s.T=C.defaultdict(list);s.P=C.defaultdict(list);s.H=C.defaultdict(list);s.U=C.defaultdict(list);s.M=[];s.C=None;s.D={};s.X=[]
        for t,n,late,k,a in ev:
            if k=='O': s.O[a[0]]=(t,n,int(a[1]),int(a[2]))
            elif k=='R':
                s.R[a[0]].append((t,n,int(a[1]),int(a[2]),int(a[3])))
                if a[3]=='1' and a[0] not in s.D: s.D[a[0]]=(t,n)
            elif k=='T': s.T[a[0]].append((t,n,*map(int,a[1:])))
            elif k=='P': s.P[a[0]].append((t,n,*map(int,a[1:])))
            elif k=='H': s.H[n].append((t,*map(int,a)))
            elif k=='U': s.U[n].append((t,*map(int,a)))
            elif k=='M': s.M.append((t,n,*map(int,a)))
            elif k=='C':
                if not s.C: s.C=(t,n,*map(int,a))
            else: s.X.append((t,n,k,a))
    def path(s,name):
        if name not in s.D or name not in s.O: return []
        t,n=s.D[name];hops=[];o=s.O[name]
        while n!=o[1] and len(hops)<20:
            r=next((r for r in s.R[name] if r[1]==n and r[0]<=t),None)
            if not r: break
            u=r[2];ps=[p for p in s.P[name] if p[1]==u and p[0]<r[0]];ts=[x for x in s.T[name] if x[1]==u and x[2]==n and x[0]<r[0]-2.9]
            if not ps or not ts: break
            att=ts[-1][3];ta=next(x for x in ts if x[3]==att)
            first=next(x for x in s.T[name] if x[1]==u)
            hops.append(dict(u=u,v=n,start=ps[0][0],q=first[0]-ps[0][0],retry=ta[0]-first[0],fly=r[0]-ta[0],att=att,cp=ps[0][4],sent=sum(1 for x in s.T[name] if x[1]==u and x[3]==1),qd=ps[0][5]/1000,st=ps[0][6]/1000,qual=ps[0][7],v0=ps[0][2]))
            t,n=r[0],u
        return hops[::-1]
    def crit(s):
        ms=[m for m in s.M if m[1]==s.C[1] and m[0]<=s.C[0] and not m[5]]
        if not ms: return
        m=ms[-1]
        # skip reports that came after nothing was missing
        m=[x for x in ms if x[4]>s.C[2]][-1] if any(x[4]>s.C[2] for x in ms) else m
        h=m[2]
        c=[(s.D[k][0],k) for k,o in s.O.items() if o[1]==h and o[2]<0 and k in s.D and s.D[k][0]<=m[0]]
        if not c: return
        c2=[x for x in c if x[0]<=m[0]-1.9 or s.D[x[1]][1]==s.C[1]] or c
        name=max(c2)[1];o=s.O[name]
        us=[u for u in s.U[h] if not u[3]];idx=sum(1 for u in us if u[0]<o[0]-.3)
        hs=[x for x in s.H[h] if x[0]<=o[0]];rn=None
        if hs:
            c=[(s.D[k][0],k) for k,q in s.O.items() if q[1]==hs[-1][1] and q[2]==h and k in s.D and s.D[k][0]<=hs[-1][0]]
            rn=max(c)[1] if c else None
        return dict(m=m,h=h,name=name,o=o,idx=idx,hs=hs,rn=rn)
def fmt(p): return ' '.join(f"{x['u']}>{x['v']}[{x['sent']}/{x['cp']}c{' q%.0f'%x['q'] if x['q']>1 else ''}{' R%d:%.0f qd%.0f st%.0f Q%d'%(x['att'],x['retry'],x['qd'],x['st'],x['qual']) if x['att']>1 else ''} {x['fly']:.0f}]" for x in p)
if __name__=='__main__':
    verbose=float(sys.argv[1]);A=C.defaultdict(list);closes=[]
    for p in sys.argv[2:]:
        d=load(p)
        for c in sorted(d):
            if c<10: continue
            s=Cyc(d[c])
            if not s.C or len(s.O)<100: continue
            closes.append(s.C[0]);k=s.crit()
            if not k: continue
            hp=s.path(k['name']);rp=s.path(k['rn']) if k['rn'] else []
            row=dict(close=s.C[0],sup=k['idx']>0,rsent=s.O[k['rn']][0] if k['rn'] else 0,rhops=len(rp),rq=sum(x['q'] for x in rp),rfly=sum(x['fly'] for x in rp),rretry=sum(x['retry'] for x in rp),hwait=k['o'][0]-(s.D[k['rn']][0] if k['rn'] else 0),flush=k['o'][0],hops=len(hp),q=sum(x['q'] for x in hp),fly=sum(x['fly'] for x in hp),retry=sum(x['retry'] for x in hp),root=s.C[0]-s.D[k['name']][0],miss=s.C[2],frames=sum(map(len,s.T.values())))
            for a,b in row.items(): A[a].append(b)
            if s.C[0]>=verbose:
                print(f"{p[-6:]} c{c} close {s.C[0]:.0f} miss {s.C[2]} heads {len(s.U)} | head {k['h']} flush#{k['idx']} at {k['o'][0]:.0f} rows {k['m'][3]} B{k['o'][3]} awaited {k['m'][4]} load {k['hs'][-1][3:5] if k['hs'] else ''} root+{row['root']:.0f}\n     radar@{row['rsent']:.0f} B{s.O[k['rn']][3] if k['rn'] else 0} {fmt(rp)} wait {row['hwait']:.0f}\n     {fmt(hp)}")
    closes.sort();n=len(closes)
    print(f"n {n} mean {S.mean(closes):.1f} p50 {closes[n//2]:.0f} top10% {S.mean(closes[n*9//10:]):.1f} max {closes[-1]:.0f} |",' '.join(f"{a} {S.mean(b):.1f}" for a,b in A.items() if a!='close'))
