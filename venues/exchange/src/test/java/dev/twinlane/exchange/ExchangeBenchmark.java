package dev.twinlane.exchange;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.host.Address;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.Console;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.HostEnvironment;
import dev.twinlane.host.Identity;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.VenueMessage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Serves the market of {@code next-size.toml} over loopback to stand-ins for eight log nodes and 32
 * lanes of workers, with one order for 100 ticks. Takes an empty directory, a free port and the
 * millions of ticks a second. Prints how busy the exchange's thread is, and its slowest echo. In
 * the last span but one, that thread is first stopped for 200 ms.
 */
public final class ExchangeBenchmark {
  private static final int SYMBOLS = 100_000;
  private static final int STRATEGIES = 2000;
  private static final int LOG_NODES = 8;
  private static final int ORDER_LINKS = 32;
  private static final int QUOTES_A_STRATEGY = 250;
  private static final int BUSIEST = 10;
  private static final int SECONDS = 24;
  private static final String WORKER = "north.worker1";

  private final Path directory;
  private final Address address;
  private final ExchangeConfig config;
  private final AtomicLong slowestEchoNs = new AtomicLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private volatile long exchangeThread;

  private ExchangeBenchmark(Path directory, int port, double ticksPerSecond) {
    this.directory = directory;
    address = Address.loopback(port);
    List<MarketConfig.Rate> rates = List.of(new MarketConfig.Rate(0, ticksPerSecond));
    MarketConfig market = MarketConfig.generated(SYMBOLS, 0.95, rates, null, 0);
    long day = 100 * Rig.SECOND;
    config =
        new ExchangeConfig(
            System.nanoTime(),
            market,
            day,
            0,
            0.001,
            0.002,
            4 * Rig.MS,
            day,
            250_000,
            List.of(),
            1,
            0,
            0);
  }

  public static void main(String[] args) throws Exception {
    new ExchangeBenchmark(
            Path.of(args[0]), Integer.parseInt(args[1]), 1e6 * Double.parseDouble(args[2]))
        .run();
    System.exit(0);
  }

  private void run() throws Exception {
    List<String> logs = IntStream.range(0, LOG_NODES).mapToObj(n -> "north.log" + (n + 2)).toList();
    List<String> nodes = new ArrayList<>(List.of(Names.EXCHANGE, Names.OPERATOR, WORKER));
    nodes.addAll(logs);
    Certificates.generate(directory, 1, nodes);
    Host exchange = start(Names.EXCHANGE, this::exchange);
    Thread.sleep(5000);
    logs.forEach(log -> start(log, host -> logNode(host, logs.indexOf(log))));
    Thread.sleep(2000);
    start(WORKER, Orders::new);

    for (int second = 0; second < SECONDS; second += 4) {
      long busyNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(exchangeThread);
      if (second == SECONDS - 8) {
        exchange.execute(ExchangeBenchmark::stall);
      }
      Thread.sleep(4000);
      busyNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(exchangeThread) - busyNs;
      System.out.printf(
          "thread %d%% busy, slowest echo %d ms, %d MB/s sent%n",
          busyNs / 40_000_000,
          slowestEchoNs.getAndSet(0) / Rig.MS,
          receivedBytes.getAndSet(0) / 4_000_000);
    }
  }

  private static void stall() {
    for (long endNs = Host.nowNs() + 200 * Rig.MS; Host.nowNs() < endNs; ) {
      LockSupport.parkNanos(Rig.MS);
    }
  }

  private Host start(String node, Host.AgentMaker maker) {
    Address listen = node.equals(Names.EXCHANGE) ? address : null;
    Identity identity = new Identity(directory, 1, node);
    return Host.start(
        new HostConfig(
            node,
            identity,
            listen,
            any -> address,
            false,
            System.err::println,
            Throwable::printStackTrace),
        maker);
  }

  @SuppressWarnings("deprecation") // Java 17 has no threadId
  private Agent exchange(Host host) throws IOException {
    exchangeThread = Thread.currentThread().getId();
    host.startSocketThreads(LOG_NODES / 2);
    Disk data = new DirectoryDisk(directory.resolve("data"));
    Disk archive = new DirectoryDisk(directory.resolve("archive"));
    HostEnvironment.Disks disks = new HostEnvironment.Disks(data, archive, data, "here");
    return new Exchange(
        new HostEnvironment(host, Names.EXCHANGE, disks, new Console(System.out)), config);
  }

  private Agent logNode(Host host, int number) {
    SplittableRandom random = new SplittableRandom(number);
    IntStream symbols = IntStream.range(0, SYMBOLS).filter(any -> random.nextDouble() < 0.8);
    subscribe(host, StreamMessage.FEED, symbols);
    subscribe(
        host,
        StreamMessage.REPORTS,
        IntStream.range(0, STRATEGIES).filter(n -> n % LOG_NODES == number));
    return nowNs -> Long.MAX_VALUE;
  }

  private void subscribe(Host host, String service, IntStream wish) {
    StreamMessage select = new StreamMessage.Select(Symbols.of(wish.toArray()).toBytes());
    dial(
        host,
        service,
        link -> {
          StreamMessage.CODEC.send(link, select);
          StreamMessage.CODEC.send(link, new StreamMessage.Subscribe(0, Long.MAX_VALUE));
        });
  }

  private void dial(Host host, String service, Consumer<Link> greeting) {
    LinkHandler handler =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            greeting.accept(link);
          }

          @Override
          public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            receivedBytes.addAndGet(length);
            if (service.equals(VenueMessage.SERVICE)
                && VenueMessage.CODEC.decode(buffer, offset, length)
                    instanceof VenueMessage.Echo echo) {
              slowestEchoNs.accumulateAndGet(Host.nowNs() - echo.sentNs(), Math::max);
            }
          }
        };
    host.network().connect(Names.EXCHANGE, service, handler);
  }

  /** Opens the market, then quotes a few cents off its latest ticks and moves those quotes. */
  private final class Orders implements Agent {
    private final Market market = config.loadMarket();
    private final SplittableRandom random = new SplittableRandom();
    private final List<Link> links = new ArrayList<>();
    private final Order[] quotes = new Order[STRATEGIES * QUOTES_A_STRATEGY];
    private volatile long openNs;
    private long sent;

    Orders(Host host) {
      for (int i = 0; i < ORDER_LINKS; i++) {
        dial(host, VenueMessage.SERVICE, this::logIn);
      }
    }

    private void logIn(Link link) {
      VenueMessage.CODEC.send(link, new VenueMessage.Login(1, 0));
      for (int strategy = links.size(); strategy < STRATEGIES; strategy += ORDER_LINKS) {
        VenueMessage.CODEC.send(link, new VenueMessage.Fence(strategy, 1, 0, ""));
      }
      links.add(link);
      if (links.size() == ORDER_LINKS) {
        start(Names.OPERATOR, this::operator);
      }
    }

    private Agent operator(Host host) {
      dial(
          host,
          ExchangeControl.SERVICE,
          link -> {
            ExchangeControl.CODEC.send(link, new ExchangeControl.Open());
            openNs = Host.nowNs();
          });
      return nowNs -> Long.MAX_VALUE;
    }

    @Override
    public long poll(long nowNs) {
      if (openNs > 0 && nowNs > openNs) {
        for (long tick = market.ticksBefore(nowNs - openNs); 100 * sent < tick; ) {
          send(causeFrom(100 * sent));
        }
        VenueMessage.CODEC.send(links.get(0), new VenueMessage.Ping(nowNs));
      }
      return nowNs + 200_000;
    }

    /** As in the scenario, a third of the orders go to the ten busiest symbols. */
    private long causeFrom(long first) {
      boolean busy = random.nextInt(3) == 0;
      for (long tick = first; ; tick++) {
        long word = market.firstWord(tick, market.timeNs(tick));
        if (busy == Ticks.symbol(word) < BUSIEST) {
          return word;
        }
      }
    }

    private void send(long tick) {
      int place = random.nextInt(quotes.length);
      Order old = quotes[place];
      Order order;
      if (old == null) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long price = Ticks.price(tick) - side.sign() * random.nextLong(-2, 6) * Prices.CENT;
        order = Rig.order(++sent, side, 100, price);
        order.symbol = Ticks.symbol(tick);
        quotes[place] = order;
      } else if (random.nextBoolean()) {
        order =
            Rig.amend(
                Order.Kind.REPLACE, ++sent, old.id, 100, old.price + old.side.sign() * Prices.CENT);
      } else {
        order = Rig.amend(Order.Kind.CANCEL, ++sent, old.id, 0, 0);
        quotes[place] = null;
      }
      order.strategy = place % STRATEGIES;
      byte[] frame = Rig.frame(1, order);
      links.get(order.strategy % ORDER_LINKS).send(new UnsafeBuffer(frame), 0, frame.length);
    }
  }
}
