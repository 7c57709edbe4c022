#!/bin/bash
# Eight variants of the nodes, four at a time on eight cores each, in turn with each call.
H=-Dx.head=2000
V=(steady -Dx=0 "$H" "$H -Dx.gap=1500" "$H -Dx.epoll=true" "$H -XX:+UseTransparentHugePages -Dvertx.disableContextTimings=true -Dio.netty.allocator.type=pooled" "$H -Dx.linger=1000" "$H -Dx.gap=1500 -Dx.loops=1")
n=$(cat ../turn 2>/dev/null || echo 0); echo $((n+1)) >../turn
for slot in 0 1 2 3; do
  v=$(( (n % 2) * 4 + (slot + n / 2) % 4 ))
  (TRIAL=${V[$v]} timeout 62 taskset -c $((slot*8))-$((slot*8+7)) bin/bench cost --only nodes >../out.$slot 2>&1; echo "$v $(grep TRIAL ../out.$slot || tail -c 400 ../out.$slot)") &
done
wait
