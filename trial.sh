#!/bin/bash
# Variants of the nodes, three at a time on eight cores each, in turn with each call. The first call trains a cache.
cd ../candidate
n=$(cat ../turn 2>/dev/null || echo 0); echo $((n+1)) >../turn
A=-Dx=0 T=-XX:+UseTransparentHugePages L=-Dx.loops=2
TURNS=("$A steady record" "steady-agent $L $A" "trained steady $A" "steady-agent trained steady" "$A $T trained" "steady steady-agent $T")
slot=0
for v in ${TURNS[$n]}; do
  (TRIAL=$v timeout 68 taskset -c $((slot*10))-$((slot*10+7)) bin/bench cost --only nodes >../out.$slot 2>&1; echo "$v $(grep TRIAL ../out.$slot || tail -c 400 ../out.$slot)") &
  slot=$((slot+1))
done
wait
if ((n == 0)); then
  source bin/setup.sh; ROOT=$PWD; need_java
  for args in trained-*.args; do
    "$JAVA_HOME/bin/java" $(<"$args") -XX:AOTMode=create -XX:AOTConfiguration="${args%.args}.conf" -XX:AOTCache="${args%.args}.aot" >/dev/null 2>&1 &
  done
  wait
  du -m trained-*.aot
fi
