#!/bin/sh
# Checks one Spin model and prints one line: check.sh MODEL.pml [-DFLAG ...]
# Exit code 0: it holds. 1: a rule broke. 2: it did not compile, or the search did not finish.
# LIMIT is the most seconds to search, PAN has more flags for the compiler, and TRAIL=1 prints the steps of a breach.
set -u
model=$(realpath "$1") || exit 2
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" && cp "$model" model.pml || exit 2

spin "$@" -a model.pml >spin.out 2>&1 || { cat spin.out; exit 2; }
# shellcheck disable=SC2086
gcc "${OPT:--O1}" -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=3800 ${PAN:-} -o pan pan.c || exit 2
timeout -s INT "${LIMIT:-600}" ./pan -m100000 -w24 >pan.out 2>&1

states=$(awk '/states, stored/ {print $1}' pan.out)
if [ -f model.pml.trail ]; then
  ./pan -r -S >trail.out 2>&1
  [ -z "${TRAIL:-}" ] || cat trail.out
  result=$(grep -o -m1 'BROKE [a-z-]*' trail.out) || result="ERROR $(grep -m1 '^pan:1' pan.out)"
  code=1
elif [ -z "$states" ] || grep -qE 'not completed|too small|MEMLIM|Interrupted' pan.out; then
  result=INCOMPLETE code=2
else
  result=holds code=0
fi
echo "${*:-no flags}: $result, $states states"
exit "$code"
