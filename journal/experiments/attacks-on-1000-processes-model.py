"""Prints the worst committee's p99 if each faulty leader only stops its role for a fixed time. All times are in seconds."""
import bisect
import random

DURATION, SHARD_COUNT, PAYMENTS_PER_SHARD, SEED_COUNT = 300, 10, 1500, 40
BASE_LATENCY, ROOT_RUN, SHARD_TERM = 1.3, 4, 15


def draw_outages(generator, faulty_share, honest_duration, faulty_duration):
    """Returns sorted (start, end) pairs. Consecutive faulty leaders form one pair."""
    time, outages = -20 - generator.random() * honest_duration, []
    while time < DURATION + 60:
        if generator.random() >= faulty_share:
            time += honest_duration
            continue
        start = outages.pop()[0] if outages and outages[-1][1] == time else time
        time += faulty_duration
        outages.append((start, time))
    return outages


def find_service_time(outages, time):
    index = bisect.bisect(outages, (time,)) - 1
    return max(time, outages[index][1]) if index >= 0 else time


def compute_worst_p99(seed, faulty_share, root_cost, shard_cost):
    generator = random.Random(seed)
    root = draw_outages(generator, faulty_share, ROOT_RUN, root_cost)
    shards = [draw_outages(generator, faulty_share, SHARD_TERM, shard_cost) for _ in range(SHARD_COUNT)]

    def compute_latency(payer_shard, start):
        time = find_service_time(payer_shard, start) + BASE_LATENCY / 4
        time = find_service_time(generator.choice(shards), time) + BASE_LATENCY / 4
        return find_service_time(root, time) + BASE_LATENCY / 2 - start

    starts = [index * DURATION / PAYMENTS_PER_SHARD for index in range(PAYMENTS_PER_SHARD)]
    return max(sorted(compute_latency(shard, start) for start in starts)[len(starts) * 99 // 100] for shard in shards)


for costs in [(1.16, 1.6), (1.16, 0), (0, 1.6), (1.16, 1), (0.75, 0.75), (0.5, 0.5)]:
    for share in (0.2, 0.27):
        results = sorted(compute_worst_p99(seed, share, *costs) for seed in range(SEED_COUNT))
        print(f"costs={costs} share={share} p10={results[SEED_COUNT // 10]:.1f} median={results[SEED_COUNT // 2]:.1f}",
              f"p90={results[SEED_COUNT * 9 // 10]:.1f} within_3s={sum(result <= 3 for result in results)}")
