package dev.twinlane.bench.aeron;

import dev.twinlane.lab.rig.Ports;
import dev.twinlane.lab.shaper.Shaper;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The UDP ports of one run. Each endpoint of a member has three: its own, and one of the relay's
 * for each other member that sends to it. The last port is the client's.
 */
record Layout(List<Integer> ports) {
  /** What a member listens for. The first five are in the order of Aeron's member list. */
  enum Endpoint {
    INGRESS,
    CONSENSUS,
    LOG,
    CATCH_UP,
    ARCHIVE,
    ARCHIVE_RESPONSE,
    REPLICATION
  }

  private static final int PLACES = Place.values().length;
  private static final int PORTS = Endpoint.values().length * PLACES * PLACES + 1;

  static Layout take(Ports free) throws IOException {
    List<Integer> ports = new ArrayList<>();
    while (ports.size() < PORTS) {
      try (DatagramSocket probe = new DatagramSocket(Shaper.loopback(free.take()))) {
        ports.add(probe.getLocalPort());
      } catch (BindException freeOnlyForTcp) {
        // The next will do.
      }
    }
    return new Layout(ports);
  }

  static Layout parse(String argument) {
    return new Layout(Stream.of(argument.split(",")).map(Integer::valueOf).toList());
  }

  String argument() {
    return ports.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Returns where {@code from} must send to reach an endpoint of {@code to}. */
  InetSocketAddress address(Place from, Place to, Endpoint endpoint) {
    return Shaper.loopback(
        ports.get((endpoint.ordinal() * PLACES + from.ordinal()) * PLACES + to.ordinal()));
  }

  /** Returns the name by which every member knows an endpoint. */
  String name(Place place, Endpoint endpoint) {
    return name(address(place, place, endpoint));
  }

  /** Returns what each endpoint's name means to one member, so that nothing bypasses the relay. */
  Map<String, String> detours(Place from) {
    Map<String, String> detours = new HashMap<>();
    for (Place to : Place.values()) {
      for (Endpoint endpoint : Endpoint.values()) {
        detours.put(name(to, endpoint), name(address(from, to, endpoint)));
      }
    }
    return detours;
  }

  String egress() {
    return name(Shaper.loopback(ports.get(PORTS - 1)));
  }

  String members() {
    return Stream.of(Place.values())
        .map(
            place ->
                Stream.of(Endpoint.values())
                    .limit(Endpoint.ARCHIVE.ordinal() + 1)
                    .map(endpoint -> name(place, endpoint))
                    .collect(Collectors.joining(",", place.ordinal() + ",", "")))
        .collect(Collectors.joining("|"));
  }

  String ingresses() {
    return Stream.of(Place.values())
        .map(place -> place.ordinal() + "=" + name(place, Endpoint.INGRESS))
        .collect(Collectors.joining(","));
  }

  private static String name(InetSocketAddress address) {
    return address.getAddress().getHostAddress() + ":" + address.getPort();
  }
}
