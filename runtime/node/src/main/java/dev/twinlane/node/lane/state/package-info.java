/** What a lane's committed log says. Every log node computes the same from it. */
package dev.twinlane.node.lane.state;
